# Two loads passed for one database

Every backup that `load --to` made had the cluster `none`, entry 1, term 1 and no time. Founders compare only those, so servers restored from
different loads formed one cluster, with different nodes. And after loading files one at a time into one folder, `restore` took the last for the newest, and left out the others' nodes.

A load's cluster is now named by a hash of its files' inodes, sizes and times, so the checks that keep clusters apart catch both. A load that is run again keeps its name, unless it reads a pipe.
