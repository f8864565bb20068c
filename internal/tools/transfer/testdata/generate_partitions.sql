-- Writes the tables of dump-partitioned.sql (PostgreSQL 15):
--   psql -f generate_partitions.sql && pg_dump --quote-all-identifiers --load-via-partition-root --no-owner --restrict-key=key -f dump-partitioned.sql
CREATE DOMAIN rating AS integer CHECK (VALUE > 0);
CREATE TABLE notes (id integer, embedding real[], tags jsonb, stars rating, labels text[]) PARTITION BY LIST (id);
CREATE TABLE notes_1 PARTITION OF notes FOR VALUES IN (1);
CREATE TABLE notes_audit (entry text);
CREATE TABLE notes_other PARTITION OF notes DEFAULT;
INSERT INTO notes VALUES (1, '{1}', '["food"]', 3, '{a}'), (2, '{2}', '"ann"', NULL, NULL);
INSERT INTO notes_audit VALUES ('-- PostgreSQL database dump complete');
