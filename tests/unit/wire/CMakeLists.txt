fenceline_add_test(wire_test LABEL unit DEPENDS fenceline_wire)
