larch_test(agent larch_agent larch_server)
