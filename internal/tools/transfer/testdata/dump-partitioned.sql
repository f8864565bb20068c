--
-- PostgreSQL database dump
--

\restrict key

-- Dumped from database version 15.18 (Debian 15.18-0+deb12u1)
-- Dumped by pg_dump version 15.18 (Debian 15.18-0+deb12u1)

SET statement_timeout = 0;
SET lock_timeout = 0;
SET idle_in_transaction_session_timeout = 0;
SET client_encoding = 'UTF8';
SET standard_conforming_strings = on;
SELECT pg_catalog.set_config('search_path', '', false);
SET check_function_bodies = false;
SET xmloption = content;
SET client_min_messages = warning;
SET row_security = off;

--
-- Name: SCHEMA "public"; Type: COMMENT; Schema: -; Owner: -
--

COMMENT ON SCHEMA "public" IS 'standard public schema';


--
-- Name: rating; Type: DOMAIN; Schema: public; Owner: -
--

CREATE DOMAIN "public"."rating" AS integer
	CONSTRAINT "rating_check" CHECK ((VALUE > 0));


SET default_tablespace = '';

--
-- Name: notes; Type: TABLE; Schema: public; Owner: -
--

CREATE TABLE "public"."notes" (
    "id" integer,
    "embedding" real[],
    "tags" "jsonb",
    "stars" "public"."rating",
    "labels" "text"[]
)
PARTITION BY LIST ("id");


SET default_table_access_method = "heap";

--
-- Name: notes_1; Type: TABLE; Schema: public; Owner: -
--

CREATE TABLE "public"."notes_1" (
    "id" integer,
    "embedding" real[],
    "tags" "jsonb",
    "stars" "public"."rating",
    "labels" "text"[]
);


--
-- Name: notes_audit; Type: TABLE; Schema: public; Owner: -
--

CREATE TABLE "public"."notes_audit" (
    "entry" "text"
);


--
-- Name: notes_other; Type: TABLE; Schema: public; Owner: -
--

CREATE TABLE "public"."notes_other" (
    "id" integer,
    "embedding" real[],
    "tags" "jsonb",
    "stars" "public"."rating",
    "labels" "text"[]
);


--
-- Name: notes_1; Type: TABLE ATTACH; Schema: public; Owner: -
--

ALTER TABLE ONLY "public"."notes" ATTACH PARTITION "public"."notes_1" FOR VALUES IN (1);


--
-- Name: notes_other; Type: TABLE ATTACH; Schema: public; Owner: -
--

ALTER TABLE ONLY "public"."notes" ATTACH PARTITION "public"."notes_other" DEFAULT;


--
-- Data for Name: notes_1; Type: TABLE DATA; Schema: public; Owner: -
--

-- load via partition root "public"."notes"

COPY "public"."notes" ("id", "embedding", "tags", "stars", "labels") FROM stdin;
1	{1}	["food"]	3	{a}
\.


--
-- Data for Name: notes_audit; Type: TABLE DATA; Schema: public; Owner: -
--

COPY "public"."notes_audit" ("entry") FROM stdin;
-- PostgreSQL database dump complete
\.


--
-- Data for Name: notes_other; Type: TABLE DATA; Schema: public; Owner: -
--

-- load via partition root "public"."notes"

COPY "public"."notes" ("id", "embedding", "tags", "stars", "labels") FROM stdin;
2	{2}	"ann"	\N	\N
\.


--
-- PostgreSQL database dump complete
--

\unrestrict key

