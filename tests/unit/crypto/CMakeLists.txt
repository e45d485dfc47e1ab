fenceline_add_test(crypto_test LABEL unit DEPENDS fenceline_crypto)
