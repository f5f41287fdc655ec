quorra_module(curl quorra_base CURL::libcurl)
