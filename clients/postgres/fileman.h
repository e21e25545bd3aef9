#pragma once

#include "postgres_api.h"

namespace larch_fdw {

// IMPORT FOREIGN SCHEMA: the statements that make tables of FileMan's files, from ^DIC and ^DD.
List* import_files(ImportForeignSchemaStmt* statement, Oid server);

}  // namespace larch_fdw
