quorra_module(env quorra_base)
