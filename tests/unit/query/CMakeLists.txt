fenceline_add_test(query_test LABEL unit DEPENDS fenceline_query)
