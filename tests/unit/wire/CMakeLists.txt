larch_test(wire larch_wire)
