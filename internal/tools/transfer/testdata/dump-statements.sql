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
-- Name: entry; Type: TYPE; Schema: public; Owner: -
--

CREATE TYPE public.entry AS (
	id text,
	vector real[],
	rank integer
);


--
-- Name: add_one(integer); Type: FUNCTION; Schema: public; Owner: -
--

CREATE FUNCTION public.add_one(integer) RETURNS integer
    LANGUAGE sql
    RETURN ($1 + 1);


--
-- Name: create_child(); Type: FUNCTION; Schema: public; Owner: -
--

CREATE FUNCTION public.create_child() RETURNS void
    LANGUAGE plpgsql
    AS $_$
BEGIN -- It's not $$ that ends this.
CREATE TABLE child (
    embedding real[]
)
INHERITS (public.notes);
END $_$;


--
-- Name: wrapper; Type: FOREIGN DATA WRAPPER; Schema: -; Owner: -
--

CREATE FOREIGN DATA WRAPPER wrapper;


--
-- Name: remote; Type: SERVER; Schema: -; Owner: -
--

CREATE SERVER remote FOREIGN DATA WRAPPER wrapper;


SET default_tablespace = '';

SET default_table_access_method = heap;

--
-- Name: notes; Type: TABLE; Schema: public; Owner: -
--

CREATE TABLE public.notes (
    id text,
    embedding real[],
    "it's" integer,
    label text DEFAULT 'a
)
    id integer,'::text,
    stars integer
);


--
-- Name: other; Type: TABLE; Schema: public; Owner: -
--

CREATE TABLE public.other (
    entry text
);


--
-- Name: remote_notes; Type: FOREIGN TABLE; Schema: public; Owner: -
--

CREATE FOREIGN TABLE public.remote_notes (
)
INHERITS (public.notes)
SERVER remote;


--
-- Name: typed; Type: TABLE; Schema: public; Owner: -
--

CREATE TABLE public.typed OF public.entry;


--
-- Name: typed_with_options; Type: TABLE; Schema: public; Owner: -
--

CREATE TABLE public.typed_with_options OF public.entry (
    id NOT NULL,
    rank DEFAULT 7
);


--
-- Name: remote_notes label; Type: DEFAULT; Schema: public; Owner: -
--

ALTER FOREIGN TABLE ONLY public.remote_notes ALTER COLUMN label SET DEFAULT 'a
)
    id integer,'::text;


--
-- Data for Name: notes; Type: TABLE DATA; Schema: public; Owner: -
--

COPY public.notes (id, embedding, "it's", label, stars) FROM stdin;
1	{1}	1	x'	3
2	{2}	\N	$$	\N
\.


--
-- Data for Name: other; Type: TABLE DATA; Schema: public; Owner: -
--

COPY public.other (entry) FROM stdin;
a
\.


--
-- Data for Name: typed; Type: TABLE DATA; Schema: public; Owner: -
--

COPY public.typed (id, vector, rank) FROM stdin;
a	{1}	5
\.


--
-- Data for Name: typed_with_options; Type: TABLE DATA; Schema: public; Owner: -
--

COPY public.typed_with_options (id, vector, rank) FROM stdin;
a	{1}	5
\.


--
-- Name: notes_id; Type: INDEX; Schema: public; Owner: -
--

CREATE INDEX notes_id ON public.notes USING btree (id);


--
-- Name: INDEX notes_id; Type: COMMENT; Schema: public; Owner: -
--

COMMENT ON INDEX public.notes_id IS 'Example -- it''s:
CREATE TABLE x (
COPY public.notes (id, embedding, "it''s", label, stars) FROM stdin;
-- PostgreSQL database dump complete
end';


--
-- PostgreSQL database dump complete
--

\unrestrict key

