quorra_module(quorra_platform_os CURL::libcurl)
