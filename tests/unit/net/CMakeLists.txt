larch_test(net larch_net)
