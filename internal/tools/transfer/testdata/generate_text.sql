-- Writes text-postgres.csv, and the tables of text-postgres.sql (PostgreSQL 18.6, pgvector 0.8.1):
--   psql -f generate_text.sql && pg_dump --restrict-key=key -f text-postgres.sql
CREATE EXTENSION vector;
CREATE TABLE accounts (name text);
INSERT INTO accounts VALUES ('COPY public.items (id) FROM stdin;');
CREATE TABLE items (
    id bigint PRIMARY KEY, embedding vector(2), document text, metadata jsonb, score real DEFAULT 0,
    "Count" integer, price numeric(5,2), ok boolean, zip varchar(5), tags text[]
);
INSERT INTO items VALUES
    (1, '[0.5,-1]', E'é "hi", \\n\r\n\tnext', '{"user":"a\"nn"}', 2, 1, -1.10, true, '01234', ARRAY['x', 'y, "\z']),
    (2, '[1e-7,3]', NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL);
CREATE INDEX ON items USING hnsw (embedding vector_cosine_ops);
\copy (SELECT id, embedding, document, metadata, score, "Count", price, ok, zip, to_json(tags) AS tags FROM items) TO 'text-postgres.csv' CSV HEADER
