quorra_module(client quorra_wire)
