larch_test(extract larch_extract)
