# A watching operator saw the subscripts in rights

A right such as `read ^PAT("SMITH,ANN")` names a patient. `larch rights`, the record of operators' actions and the logs of
servers and agents all quoted it. A watcher and the logs now get `^PAT(...)`. The record cuts its lines at 300 bytes, so
the subscripts are removed from the text, and not by parsing the rights.
