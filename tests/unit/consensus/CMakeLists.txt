larch_test(consensus larch_consensus)
