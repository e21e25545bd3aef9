larch_test(server larch_server)
