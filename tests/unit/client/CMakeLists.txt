larch_test(client larch_client)
