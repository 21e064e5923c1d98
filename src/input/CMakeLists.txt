spotps_add_library(input spotps_data)
