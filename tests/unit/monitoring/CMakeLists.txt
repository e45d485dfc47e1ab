fenceline_add_test(monitoring_test LABEL unit DEPENDS fenceline_harness fenceline_monitoring)

add_test(NAME Alerts.FireDespiteLiarsAndNotForARollingRestart
         COMMAND promtool test rules ${CMAKE_CURRENT_SOURCE_DIR}/alerts_test.yml)
set_tests_properties(Alerts.FireDespiteLiarsAndNotForARollingRestart PROPERTIES LABELS unit)

add_test(NAME Alerts.EveryRuleHoldsWithAStandbyASecondClusterAndLiars
         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_alert_rules.py)
set_tests_properties(Alerts.EveryRuleHoldsWithAStandbyASecondClusterAndLiars
                     PROPERTIES LABELS unit PROCESSORS 2)

add_test(NAME Docs.LinksAndRunbooksExist
         COMMAND ${PROJECT_SOURCE_DIR}/tests/docs/check_links.py ${PROJECT_SOURCE_DIR})
set_tests_properties(Docs.LinksAndRunbooksExist PROPERTIES LABELS unit)
