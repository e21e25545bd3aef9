larch_test(journals larch_journals)
