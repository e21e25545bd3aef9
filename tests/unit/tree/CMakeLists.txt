larch_test(tree larch_tree)
