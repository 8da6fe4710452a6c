-- The latest foreign key names the index that was created for an earlier one.
CREATE TABLE users (id INT PRIMARY KEY);
CREATE TABLE posts (id INT PRIMARY KEY, user_id INT, CONSTRAINT fk_old FOREIGN KEY (user_id) REFERENCES users (id));
ALTER TABLE posts DROP FOREIGN KEY fk_old;
ALTER TABLE posts ADD CONSTRAINT fk_new FOREIGN KEY (user_id) REFERENCES users (id) ON DELETE CASCADE;
SELECT id FROM posts FORCE INDEX (fk_new);
ALTER TABLE posts DROP FOREIGN KEY fk_new;
ALTER TABLE posts DROP INDEX fk_new;
CREATE TABLE versions (id INT, number INT, PRIMARY KEY (id, number));
CREATE TABLE notes (id INT, number INT, FOREIGN KEY (id) REFERENCES users (id), FOREIGN KEY (id, number) REFERENCES versions (id, number));
SELECT id FROM notes FORCE INDEX (id);
ALTER TABLE notes RENAME INDEX id TO version_key;
