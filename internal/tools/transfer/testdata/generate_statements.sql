-- Writes the objects of dump-statements.sql (PostgreSQL 15), whose literals contain lines that resemble pg_dump's own:
--   psql -f generate_statements.sql && pg_dump --no-owner --restrict-key=key -f dump-statements.sql
CREATE TABLE notes (id text, embedding real[], "it's" integer, label text DEFAULT 'a
)
    id integer,', stars integer);
INSERT INTO notes VALUES ('1', '{1}', 1, 'x''', 3), ('2', '{2}', NULL, '$$', NULL);
CREATE INDEX notes_id ON notes (id);
COMMENT ON INDEX notes_id IS 'Example -- it''s:
CREATE TABLE x (
COPY public.notes (id, embedding, "it''s", label, stars) FROM stdin;
-- PostgreSQL database dump complete
end';
CREATE FUNCTION create_child() RETURNS void LANGUAGE plpgsql AS $body$
BEGIN -- It's not $$ that ends this.
CREATE TABLE child (
    embedding real[]
)
INHERITS (public.notes);
END $body$;
CREATE FUNCTION add_one(integer) RETURNS integer LANGUAGE sql RETURN $1 + 1;
CREATE FOREIGN DATA WRAPPER wrapper;
CREATE SERVER remote FOREIGN DATA WRAPPER wrapper;
CREATE TABLE other (entry text);
INSERT INTO other VALUES ('a');
CREATE FOREIGN TABLE remote_notes () INHERITS (notes) SERVER remote;
CREATE TYPE entry AS (id text, vector real[], rank integer);
CREATE TABLE typed OF entry;
CREATE TABLE typed_with_options OF entry (rank DEFAULT 7, id NOT NULL);
INSERT INTO typed VALUES ('a', '{1}', 5);
INSERT INTO typed_with_options VALUES ('a', '{1}', 5);
