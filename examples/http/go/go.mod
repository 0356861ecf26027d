module keeplines

go 1.19
