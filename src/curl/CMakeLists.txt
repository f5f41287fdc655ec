quorra_module(curl quorra_os CURL::libcurl)
