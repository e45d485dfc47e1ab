find_library(IPSEC_MB_LIBRARY IPSec_MB REQUIRED)

fenceline_add_module(crypto
  DEPENDS fenceline_base OpenSSL::Crypto PkgConfig::sodium ${IPSEC_MB_LIBRARY})
