\echo Use "CREATE EXTENSION larch_fdw" to load this file. \quit

CREATE FUNCTION larch_fdw_handler() RETURNS fdw_handler AS 'MODULE_PATHNAME' LANGUAGE C STRICT;
CREATE FUNCTION larch_fdw_validator(text[], oid) RETURNS void AS 'MODULE_PATHNAME' LANGUAGE C STRICT;
CREATE FOREIGN DATA WRAPPER larch_fdw HANDLER larch_fdw_handler VALIDATOR larch_fdw_validator;
